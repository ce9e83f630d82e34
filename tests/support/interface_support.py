import json
from pathlib import Path

import numpy as np

from harness.product import run_command

REPOSITORY = Path(__file__).parents[2]


def run_job(client, k=4, **options):
    return client.wait_for_job(client.submit_job(k, **options)["job_id"])


def set_node_state(cluster, node, state):
    run_command("cluster", "link", directory=cluster.config_path.parent, node=node, state=state)


def list_nodes(cluster):
    return json.loads(run_command("cluster", "status", directory=cluster.config_path.parent, json=True))["nodes"]


def compute_squared_distances(rows, centers):
    return np.square(rows[:, None].astype(np.float64) - centers).sum(axis=2)
