import time


def wait_until(get_value):
    """Returns the first true value."""
    deadline = time.monotonic() + 120
    while not (value := get_value()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return value
