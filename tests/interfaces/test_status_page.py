import shutil

import pytest
from browser import open_page
from interface_support import run_job, set_node_state

import coreset
from polling import wait_until

MARKUP = "<img src=x onerror=alert(1)>&amp;\"'</script>"


@pytest.fixture
def page(cluster, tmp_path):
    chromium_path = shutil.which("chromium") or shutil.which("chromium-browser")
    if chromium_path is None:
        pytest.skip("the status page is tested in Chromium, which is not on PATH")
    with open_page(chromium_path, tmp_path / "profile") as page:
        page.send_command("Page.navigate", url=cluster.urls[0])
        yield page


@pytest.fixture
def token(cluster):
    return (cluster.config_path.parent / "credentials/api_token").read_text().strip()


def test_page_needs_the_token_and_keeps_it_out_of_urls(page, cluster, token):
    job_id = run_job(cluster.client)["job_id"]
    page.sign_in("0" * 64)
    page.wait_for_text("#notice", "refused this token")
    assert job_id not in page.evaluate_script("document.documentElement.outerHTML")

    page.sign_in(token)
    page.wait_for_text("#summary", job_id)
    page.click_element("#sign-out")
    page.wait_for_text("#sign-in", "API token")
    assert job_id not in page.evaluate_script("document.documentElement.outerHTML")
    assert page.evaluate_script("sessionStorage.length + localStorage.length + document.cookie.length") == 0

    urls = [event["request"]["url"] for event in page.list_events("Network.requestWillBeSent")]
    assert f"{cluster.urls[0]}/v1/jobs/{job_id}" in urls
    assert all(url.startswith(f"{cluster.urls[0]}/") and token not in url for url in urls)
    headers = page.list_events("Network.responseReceived")[0]["response"]["headers"]
    assert headers["content-security-policy"].startswith("default-src 'none'; script-src 'self';")


def test_page_follows_a_blocked_job_and_shows_names_as_text(page, cluster, token, rows):
    site = cluster.site_names[1]
    coreset.ingest_rows(rows, site=site, dataset=MARKUP, config_path=cluster.config_path)
    page.sign_in(token)
    page.wait_for_text("#jobs", "No jobs yet")

    set_node_state(cluster, site, "cut")
    job_id = cluster.client.submit_job(4, dataset=MARKUP, idempotency_key=MARKUP)["job_id"]
    page.wait_for_text("#blocking-nodes", site)
    assert page.get_text("#jobs .badge") == "blocked"

    set_node_state(cluster, site, "up")
    job = cluster.client.wait_for_job(job_id)
    page.wait_for_text("#cluster-sizes", "largest 300, median 300, smallest 300")
    assert page.get_text("#blocking-nodes") == ""
    assert page.get_text("#steps td:first-child").split("\n") == [step["step"] for step in job["steps"]]
    assert f"{job['bytes']['total'] / 1e3:.1f} kB of {job['budget']['total'] / 1e6:.1f} MB" in page.get_text("#bytes")
    assert page.get_text("#bytes td:first-child") == "region-0\nregion-1"
    assert page.get_text("#summary h2") == page.get_text("#jobs strong") == MARKUP
    assert page.evaluate_script("document.querySelectorAll('main img, main script').length") == 0

    cluster.client.wait_for_job(cluster.client.assign_labels(job_id)["job_id"])
    page.wait_for_text("#summary", "Exact cost")
    assert page.get_text("#summary h2") == f"{MARKUP} (assign)"
    assert page.list_events("Runtime.exceptionThrown") == page.list_events("Log.entryAdded") == []


def test_page_lists_older_jobs_and_shows_their_errors(page, cluster, token):
    set_node_state(cluster, cluster.site_names[0], "cut")
    job_ids = [cluster.client.cancel_job(cluster.client.submit_job(4)["job_id"])["job_id"] for _ in range(13)]
    page.sign_in(token)
    page.wait_for_text("#summary", job_ids[-1])
    page.click_element("#older-jobs")
    wait_until(lambda: page.get_text("#jobs .badge") == "cancelled")
    page.click_element("#jobs a")
    page.wait_for_text("#summary", job_ids[0])
    assert page.get_text("#summary .alert") == cluster.client.get_job(job_ids[0])["error"]["message"]
