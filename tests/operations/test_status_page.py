import shutil
from pathlib import Path

import numpy as np
import pytest
from browser import Page, open_page
from interface_support import run_job, set_node_state

import coreset
from history.local_cluster import LocalCluster
from history.postgresql import PostgresqlServer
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
    return (cluster.config_path.parent / "credentials/read_token").read_text().strip()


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
    for name, site_rows in zip(cluster.site_names, (rows[:600], rows[600:]), strict=True):
        coreset.ingest_rows(site_rows, site=name, dataset=MARKUP, config_path=cluster.config_path)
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
    page.wait_for_text("#jobs", "(assign)")
    page.click_element("#jobs a")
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


def test_done_job_shows_its_accuracy_versions_and_parameters(
    page: Page, cluster: coreset.LocalCluster, token: str
) -> None:
    job = run_job(cluster.client, seed=2**64 - 1, metric="cosine", standardize=True, epsilon=0.1)
    page.sign_in(token)
    page.wait_for_text("#accuracy", f"{job['result']['accuracy']['estimated_error']:.2%} (ε = 10.00%)")
    assert {"cosine", "standardized", str(2**64 - 1)} <= set(page.get_text("#summary dd").split("\n"))
    assert page.get_text("#versions td:first-child").split("\n") == cluster.site_names
    assert page.get_text("#versions td:nth-child(even)").split("\n") == ["1", "600"] * 2


def test_search_finds_one_of_60_jobs(page: Page, cluster: coreset.LocalCluster, token: str, rows: np.ndarray) -> None:
    client = cluster.client
    coreset.ingest_rows(rows, site=cluster.site_names[0], dataset="shoppers", config_path=cluster.config_path)
    done_job_id = run_job(client, dataset="shoppers", allow_empty_sites=True, idempotency_key="nightly 1+1&%")["job_id"]
    set_node_state(cluster, cluster.site_names[0], "cut")
    job_ids = [client.cancel_job(client.submit_job(4)["job_id"])["job_id"] for _ in range(59)]
    page.sign_in(token)
    page.wait_for_text("#summary", job_ids[-1])
    list_links = "[...document.querySelectorAll('#jobs a')].map(link => link.hash.slice(1))"
    searches = {
        "done": [done_job_id],
        job_ids[1][:8]: [job_ids[1]],
        "ly 1+1&%": [done_job_id],
        job_ids[7]: [job_ids[7]],
        "Shop": [done_job_id],
        "failed": [],
    }
    for text, expected_job_ids in searches.items():
        page.evaluate_script("document.getElementById('search').select()")
        page.send_command("Input.insertText", text=text)
        wait_until(lambda expected=expected_job_ids: page.evaluate_script(list_links) == expected)
    assert page.get_text("#jobs") == "No job matches."


def test_landing_url_and_a_standbys_link_keep_the_job(page: Page, tmp_path: Path) -> None:
    with (
        PostgresqlServer() as server,
        LocalCluster(
            tmp_path / "cluster", ["east/a"], ["--coordinators", 2, "--postgresql-url", server.url]
        ) as cluster,
    ):
        client = coreset.Client.from_config(cluster.config_path)
        token = (cluster.directory / "credentials/read_token").read_text().strip()
        job_id = client.submit_job(4)["job_id"]
        urls = {name: f"https://{cluster.get_node(name)['address']}/" for name in ("coordinator-0", "coordinator-1")}
        leader_url = urls.pop(client.list_nodes()[0]["name"])
        page.send_command("Page.navigate", url=leader_url)
        page.sign_in(token)
        page.wait_for_text("#summary", job_id)
        assert page.evaluate_script("location.href") == f"{leader_url}#{job_id}"

        client.submit_job(4)
        page.send_command("Page.navigate", url=f"{urls.popitem()[1]}#{job_id}")
        page.sign_in(token)
        page.wait_for_text("#notice a", "Open coordinator")
        page.send_command("Page.navigate", url=page.evaluate_script("document.querySelector('#notice a').href"))
        page.wait_for_text("#summary", job_id)


def test_phone_shows_a_tapped_job_and_an_outage(page: Page, cluster: coreset.LocalCluster, token: str) -> None:
    def is_in_view(selector: str) -> bool:
        return page.evaluate_script(
            f"(element => {{ const box = element.getBoundingClientRect();"
            f" return element.contains(document.elementFromPoint(box.x + 20, box.y + 10)); }})"
            f"(document.querySelector('{selector}'))"
        )

    job_ids = [run_job(cluster.client)["job_id"] for _ in range(12)]
    page.send_command("Emulation.setDeviceMetricsOverride", width=360, height=640, deviceScaleFactor=2, mobile=True)
    page.sign_in(token)
    page.wait_for_text("#summary", job_ids[-1])
    page.evaluate_script("document.querySelector('#jobs a:last-child').scrollIntoView()")
    assert not is_in_view("#summary")
    page.click_element("#jobs a:last-child")
    page.wait_for_text("#summary", job_ids[0])
    assert is_in_view("#summary")
    assert page.evaluate_script("document.documentElement.scrollWidth") == 360

    page.evaluate_script("scrollTo(0, 1000)")
    page.send_command("Network.setBlockedURLs", urls=["*"])
    page.wait_for_text("#notice", "Cannot refresh")
    assert is_in_view("#notice")


def test_page_tolerates_a_query_and_a_pasted_tokens_quotes(
    page: Page, cluster: coreset.LocalCluster, token: str
) -> None:
    page.send_command("Page.navigate", url=f"{cluster.urls[0]}/?a=b")
    page.sign_in(token[:20] + "…")
    page.wait_for_text("#notice", "only ASCII")
    page.sign_in(f"“{token}”")
    page.wait_for_text("#jobs", "No jobs yet")
    assert page.list_events("Runtime.exceptionThrown") == []


def test_fleet_view_lists_a_dead_site_first(page: Page, cluster: coreset.LocalCluster, token: str) -> None:
    set_node_state(cluster, cluster.site_names[1], "cut")
    page.sign_in(token)
    page.wait_for_text("#fleet-badge", "1 down")
    page.click_element("#fleet-badge")
    page.wait_for_text("#nodes tr:nth-child(2)", cluster.site_names[1])
    assert page.get_text("#dataset-0 td:nth-child(even)").split("\n") == ["1", "600"] * 2


def test_running_job_shows_the_time_left_and_keeps_its_steps_across_faults(
    page: Page, rows: np.ndarray, tmp_path: Path
) -> None:
    sites = ["east/a", "west/b"]
    with LocalCluster(tmp_path / "cluster", sites, ["--link-rtt-ms", 700, "--threads", 1]) as cluster:
        for site, site_rows in zip(sites, np.split(rows, 2), strict=True):
            coreset.ingest_rows(site_rows, site=site, config_path=cluster.config_path)
        client = coreset.Client.from_config(cluster.config_path)
        page.send_command("Page.navigate", url=f"https://{cluster.get_node('coordinator-0')['address']}")
        page.sign_in((cluster.directory / "credentials/read_token").read_text().strip())
        page.wait_for_text("#jobs", "No jobs yet")
        job_id = client.submit_job(4)["job_id"]
        page.wait_for_text("#summary", "Time left")

        cluster.set_link_state("region", "west", "cut")
        page.wait_for_text("#blocking-nodes", "west")
        assert "crash" not in page.get_text("main")
        finished_steps = [step for step in client.get_job(job_id)["steps"] if step["end_seconds"]]
        cluster.restart_node("coordinator-0")
        cluster.set_link_state("region", "west", "up")
        page.wait_for_text("#summary .badge", "done")
        report_steps = {step["step"]: step for step in client.fetch_report(job_id)["steps"]}
        assert [step["step"] for step in finished_steps[:3]] == ["pin", "measure", "seed"]
        for step in finished_steps:
            assert all(report_steps[step["step"]][key] == step[key] for key in ("start_seconds", "end_seconds"))
        assert report_steps["store"]["start_seconds"] > finished_steps[-1]["end_seconds"]
        assert page.get_text("#steps td:first-child").split("\n") == list(report_steps)
