"""Shows whether a job waits, without a timeout."""

from polling import wait_until


def wait_for_end_or_blocking_reason(client, job, reason_text):
    """Returns the job's state once it has ended, or once a node blocks it for a reason that contains `reason_text`."""

    def get_settled_state():
        status = client.get_job(job["job_id"])
        is_blocked = any(reason_text in entry["reason"] for entry in status["blocking_nodes"])
        return status["state"] if is_blocked or status["state"] in ("done", "refused", "failed") else None

    return wait_until(get_settled_state)
