"""Checks that schemathesis adds to its own, for what no schema can say."""

import re

import schemathesis

# The cluster has the slots 0 to 3.
RUN = r"([0-3]|0-[0-3]|1-[1-3]|2-[23]|3-3)"


@schemathesis.check
def only_a_bad_choice_of_slots_gets_422(
    _: schemathesis.CheckContext,
    response: schemathesis.Response,
    case: schemathesis.Case,
) -> None:
    if response.status_code == 422:
        labels = {
            str((case.query or {}).get(it, "region")) for it in ("by", "bound_by")
        }
        if labels != {"region"} and response.json()["error"] == "no_such_label":
            return
        choice = (case.query or {}).get("slots")
        assert choice is not None, "the request chose no slots"
        assert not re.fullmatch(rf"{RUN}(,{RUN})*", str(choice)), (
            "the chosen slots exist"
        )
        assert response.json()["error"] == "no_such_slot"


@schemathesis.check
def a_valid_total_gets_400_only_for_its_bounds(
    _: schemathesis.CheckContext,
    response: schemathesis.Response,
    case: schemathesis.Case,
) -> None:
    is_valid = case.meta and case.meta.generation.mode.is_positive
    if case.path == "/v1/total" and response.status_code == 400 and is_valid:
        assert re.match(
            "min is above max|m(in|ax) is wrong: .* too large",
            response.json()["message"],
        )


@schemathesis.check
def a_valid_call_on_bids_gets_400_only_for_its_ranges(
    _: schemathesis.CheckContext,
    response: schemathesis.Response,
    case: schemathesis.Case,
) -> None:
    is_valid = case.meta and case.meta.generation.mode.is_positive
    is_on_bids = case.path.startswith(("/v1/bids", "/v1/pools"))
    if is_on_bids and response.status_code == 400 and is_valid:
        assert re.search(
            r"2\^64|2\^53|two legs|above 0|at most", response.json()["message"]
        )
