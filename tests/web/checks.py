"""A check that schemathesis adds to its own, for what no schema can say."""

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
        labels = {"by", "bound_by"} & set(case.query or {})
        if labels and response.json()["error"] == "no_such_label":
            return
        choice = (case.query or {}).get("slots")
        assert choice is not None, "the request chose no slots"
        assert not re.fullmatch(rf"{RUN}(,{RUN})*", str(choice)), (
            "the chosen slots exist"
        )
        assert response.json()["error"] == "no_such_slot"
