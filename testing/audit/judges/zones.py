"""Each planted event has one alert, in time, and no near miss has any. Sectors are read as they were saved."""

from collections import defaultdict
from collections.abc import Iterator

from audit.clients.trespasser import PASSAGE_S, PASSAGES
from audit.judges.alerts import Sightings
from audit.judges.evidence import Breach, Evidence, Fate
from audit.judges.timeliness import DEADLINE_S
from audit.record import Planted


def judge(evidence: Evidence) -> Iterator[Breach]:
    record, seen = evidence.record, Sightings(evidence.record)
    raised = defaultdict(list)
    for id in seen.versions:
        if "into" not in (last := seen.history(id)[-1]):
            raised[last.get("zone", last.get("list"))].append(last)
    whole = whole_passages(evidence)
    for planted in record.passages:
        passage, alerts = PASSAGES[planted.name], raised[planted.id]
        if passage.due_s is None:
            yield from (Breach("near miss with an alert", f"{planted}: {alert}") for alert in alerts)
        elif len(alerts) > 1:
            yield Breach("two alerts for one event", f"{planted}: {alerts}")
        elif planted in whole and not alerts:
            yield Breach("event with no alert", str(planted))
        elif planted in whole:
            alert = alerts[0]
            due = max(fate.saved_at for fate in whole[planted] if fate.row.time < planted.began + passage.due_s + 0.5)
            shown = seen.raised[alert["alert"]]
            if shown > due + DEADLINE_S and not record.in_outage(due) and not record.in_outage(shown):
                yield Breach("event's alert late", f"{planted} at {shown:.3f}, due at {due:.3f}")
            if alert["on"] != passage.rule["on"] or (alert["active"] != passage.ends_active and not alert.get("lost")):
                yield Breach("event's alert is wrong", f"{planted}: {alert}")


def whole_passages(evidence: Evidence) -> dict[Planted, list[Fate]]:
    """Those of which every report was saved."""
    saved = defaultdict(list)
    for fate in evidence.fates.values():
        if fate.saved:
            saved[fate.row.source.partition("/")[0]].append(fate)
    passages = evidence.record.passages
    return {one: saved[one.id] for one in passages if len(saved[one.id]) == PASSAGE_S * len(PASSAGES[one.name].craft)}


def judge_sectors(evidence: Evidence) -> Iterator[Breach]:
    for asked, facts in evidence.record.sector_lists:
        if lacking := [fact for fact, saved in evidence.record.sector_facts.items() if saved < asked and fact not in facts]:
            yield Breach("stale list of sectors", f"at {asked:.3f}, though {lacking}")
