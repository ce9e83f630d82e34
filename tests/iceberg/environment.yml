# conda-forge has no pyiceberg for the Python of ../../environment.yml.
name: coreset-iceberg
channels:
  - conda-forge
dependencies:
  - python=3.13
  - pyiceberg=0.11
  - pyarrow=25
  - numpy=2
  - sqlalchemy=2
  - tqdm=4.70
  - pytest=9.1
  - pytest-timeout=2.4
