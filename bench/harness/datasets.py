"""Data sets split over regions and sites, and the real ones among them."""

import gzip
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from harness.arrays import FloatArray

FASHION_MNIST_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
# The photographs that are part of scikit-image's package and need no download.
PHOTOGRAPH_NAMES = (
    *("astronaut", "brick", "camera", "chelsea", "coffee", "coins", "grass", "gravel"),
    *("hubble_deep_field", "immunohistochemistry", "moon", "retina", "rocket"),
)

Random = np.random.Generator


@dataclass(frozen=True)
class Shape:
    """The defaults give 10,000 rows per center, so that rows are sampled, and a dimension above the sketch's."""

    row_count: int = 120_000
    dimension: int = 48
    k: int = 12


@dataclass(frozen=True)
class Dataset:
    points: FloatArray  # float32, ordered by region and site
    site_sizes: list[list[int]]  # The row count of each site of each region.
    k: int
    attack_starts: list[FloatArray] = field(default_factory=list)  # Center sets from how the rows were made.
    job_options: dict[str, Any] = field(default_factory=dict)  # That the data is built against.

    def transform_points(self) -> FloatArray:
        """Returns the rows in the units of the job's output."""
        if not self.job_options.get("standardize"):
            return self.points
        residuals = self.points - self.points.mean(axis=0, dtype=np.float64)
        return np.asarray(residuals / residuals.std(axis=0), np.float32)

    def write_sites(self, input_directory: Path) -> None:
        """Writes the input of `coreset run`. A site without rows is an empty directory."""
        start = 0
        for region_index, sizes in enumerate(self.site_sizes):
            for site_index, size in enumerate(sizes):
                directory = input_directory / f"region{region_index}" / f"site{region_index}-{site_index:03}"
                directory.mkdir(parents=True)
                if size:
                    np.save(directory / "rows.npy", self.points[start : start + size])
                start += size
        if start != len(self.points):
            raise ValueError(f"site_sizes sum to {start}, expected row_count={len(self.points)}")


def compute_zipf_shares(count: int, exponent: float) -> FloatArray:
    shares = np.arange(1.0, count + 1) ** -exponent
    return shares / float(shares.sum())


def divide_rows(row_count: int, shares: FloatArray) -> list[int]:
    """Returns integers in proportion to `shares` that sum to `row_count`."""
    return [int(size) for size in np.diff(np.rint(np.cumsum(shares) / shares.sum() * row_count), prepend=0)]


def split_unevenly(points: FloatArray, k: int, site_count: int = 8, region_count: int = 4) -> Dataset:
    """Gives consecutive rows to sites with Zipf sizes, so that sorted rows make the sites differ."""
    sizes = divide_rows(len(points), compute_zipf_shares(site_count, 1.0))
    site_sizes = [sizes[region::region_count] for region in range(region_count)]
    return Dataset(points.astype(np.float32, copy=False), site_sizes, k)


def load_fashion_mnist() -> FloatArray:
    """Returns the 70,000 x 784 images of Debian's dataset-fashion-mnist, ordered by class."""

    def read_values(kind: str, header_size_bytes: int) -> FloatArray:
        paths = [FASHION_MNIST_DIRECTORY / f"{part}-{kind}-ubyte.gz" for part in ("train", "t10k")]
        values = b"".join(gzip.decompress(path.read_bytes())[header_size_bytes:] for path in paths)
        return np.frombuffer(values, np.uint8).astype(np.float32)

    return read_values("images-idx3", 16).reshape(-1, 784)[np.argsort(read_values("labels-idx1", 8), kind="stable")]


def load_image_patches(row_count: int, random: np.random.Generator, side_length: int = 16) -> FloatArray:
    """Returns gray square patches at distinct random positions (5.7 million exist), ordered by photograph."""
    import skimage  # Deployed hosts lack it.

    windows = []
    for name in PHOTOGRAPH_NAMES:
        image = getattr(skimage.data, name)()
        gray_image = (skimage.color.rgb2gray(image) * 255 if image.ndim == 3 else image).astype(np.float32)
        windows.append(np.lib.stride_tricks.sliding_window_view(gray_image, (side_length, side_length)))
    position_counts = np.array([window.shape[0] * window.shape[1] for window in windows], np.float64)
    patches = []
    for window, size in zip(windows, divide_rows(row_count, position_counts), strict=True):
        positions = random.choice(window.shape[0] * window.shape[1], size, replace=False)
        patches.append(window[np.divmod(positions, window.shape[1])].reshape(size, side_length**2))
    return np.concatenate(patches)
