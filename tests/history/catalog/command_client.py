"""The users and schedulers that ingest, copy, drop, purge and retire."""

import time
from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from history.api import ApiClient, wait_until
from history.catalog.hosts import CommandFault, Host
from history.catalog.intents import (
    HOLDERS,
    NAMES,
    REFUSAL_STATUSES,
    SITES,
    UNNAMED,
    Intent,
    list_contents,
    parse_partitions,
)
from history.operations import HistoryWriter, Json

INTENTS_PER_DATASET = 40  # Later ones would mostly meet removed contents and purged names.
ACTION_PROBABILITIES = {"name": 0.44, "append": 0.14, "replace": 0.12, "drop": 0.27, "retire": 0.03}
FAULT_ACTIONS = ("kill", "pause", "delay", "kill_and_delay", "lose_reply")


def get_current_dataset(intents: list[Intent]) -> str:
    return str(len(intents) // INTENTS_PER_DATASET)


class CommandClient:
    """Not thread-safe. All clients of a run append to `intents`, and retry each other's at any holder."""

    def __init__(
        self,
        hosts: Mapping[str, Host],
        api: ApiClient,
        history: HistoryWriter,
        random: np.random.Generator,
        intents: list[Intent],
    ) -> None:
        self._hosts = hosts
        self._api = api
        self._history = history
        self._random = random
        self._intents = intents

    def run_random_step(self) -> None:
        random = self._random
        time.sleep(random.uniform(0, 0.5))
        dataset, site = get_current_dataset(self._intents), SITES[int(random.random() < 0.2)]
        draw = random.random()
        if draw < 0.25:
            self.copy_partitions(dataset, site, self._draw_holder(site))
        elif draw < 0.45 and self._intents:
            intent = self._intents[-1 - int(random.integers(min(len(self._intents), INTENTS_PER_DATASET)))]
            self.run_intent(intent, self._draw_holder(intent.site), self._draw_fault())
        else:
            self._run_new_intent(dataset, site)

    def run_intent(self, intent: Intent, holder: str, fault: CommandFault | None = None) -> int:
        exit_status: int = self._hosts[holder].run_intent(intent, fault)["exit_status"]
        if intent.is_purge or self._random.random() < 0.3:
            for name in HOLDERS[intent.site]:
                self._hosts[name].search_disk()
        if intent.action == "retire":
            time.sleep(self._random.uniform(0, 1))
            self.return_site(intent.dataset, intent.site)
        return exit_status

    def return_site(self, dataset: str, site: str) -> None:
        intent = Intent("return", dataset, site)
        wait_until(
            lambda: self._hosts[site].run_intent(intent)["exit_status"] in (0, *REFUSAL_STATUSES),
            f"the return of {site}",
        )

    def fetch_listing(self, dataset: str) -> Json:
        with self._history.record_operation("listing", dataset=dataset) as result:
            response = self._api.call("GET", f"/v1/datasets/{dataset}/partitions")
            body = response.parse_json()
            sites = {entry["site"]: entry for entry in body.get("sites", ()) if entry["site"] in SITES}
            result |= body | {"status": response.status, "sites": sites}
        return result

    def copy_partitions(self, dataset: str, site: str, holder: str, should_trust_listing: bool = True) -> None:
        records = self.fetch_listing(dataset)["sites"].get(site, {}).get("partitions", [])
        missing = [record for record in records if holder not in record["holders"] or not should_trust_listing]
        for content in dict.fromkeys(parse_partitions(missing).values()):
            fault = self._draw_fault() if should_trust_listing else None
            self.run_intent(Intent("ingest", dataset, site, (content,)), holder, fault)

    def _run_new_intent(self, dataset: str, site: str) -> None:
        intent, holder = self._draw_intent(dataset, site), self._draw_holder(site)
        self._intents.append(intent)
        for _ in range(3):
            exit_status = self.run_intent(intent, holder, self._draw_fault())
            if exit_status in (0, *REFUSAL_STATUSES) or self._random.random() < 0.3:
                break
            holder = holder if self._random.random() < 0.6 else self._draw_holder(site)
        if exit_status == 0 and self._random.random() < 0.5:
            self.copy_partitions(dataset, site, holder)

    def _draw_holder(self, site: str) -> str:
        return str(self._random.choice(HOLDERS[site]))

    def _draw_fault(self) -> CommandFault | None:
        random = self._random
        if random.random() < 0.65:
            return None
        action = str(random.choice(FAULT_ACTIONS))
        return CommandFault(action, random.uniform(0.02, 0.4), int(random.integers(1, 10)), random.uniform(0.3, 3))

    def _draw_intent(self, dataset: str, site: str) -> Intent:
        random = self._random
        entry = self.fetch_listing(dataset)["sites"].get(site, {"version": 0, "partitions": []})
        action = random.choice(list(ACTION_PROBABILITIES), p=list(ACTION_PROBABILITIES.values()))
        is_purge = action != "append" and random.random() < (0.5 if action == "retire" else 0.15)
        key = f"key-{random.integers(2**62)}" if random.random() < 0.55 else None
        if action == "retire":
            return Intent("retire", dataset, site, is_purge=is_purge, key=key)
        last = self._intents[-1] if self._intents else None
        if key and random.random() < 0.05 and last and last.site == site and last.action != "retire":
            key = last.key  # A mistake: the key of another command.
        if_version = max(0, entry["version"] - int(random.choice([0, 0, 0, 2]))) if random.random() < 0.45 else None
        intent = Intent("ingest", dataset, site, (), (), action == "replace", is_purge, key, if_version)
        names = [*NAMES, *(record["name"] for record in entry["partitions"])] if action == "drop" else list(NAMES)
        # A directory of days may replace rows from outside it only with `--replace` or `--purge`.
        name_count = int(random.integers(1, 3)) if action != "name" or is_purge else 1
        names = sorted(set(map(str, random.choice(names, name_count))))
        if action == "drop":
            return replace(intent, action="drop", dropped_names=tuple(names))
        if action == "append" or (action == "replace" and random.random() < 0.3):
            names = [UNNAMED]
        return replace(intent, contents=tuple(int(random.choice(list_contents(name))) for name in names))
