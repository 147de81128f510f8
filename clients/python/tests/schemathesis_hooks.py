"""JSON Schema limits a string's characters, but a customer's ID is limited in bytes.

So the document admits some IDs that its own description rules out, and schemathesis would expect them to be
accepted. It is kept from sending those, and `test_an_id_is_limited_in_bytes` sends them instead.
"""

import schemathesis


def only_bytes_are_too_many(value, is_id=False):
    match value:
        case str():
            return is_id and len(value) <= 128 < len(value.encode(errors="replace"))
        case list():
            return any(only_bytes_are_too_many(item, is_id) for item in value)
        case dict():
            return any(
                only_bytes_are_too_many(item, name in ("customer_id", "customer_ids"))
                for name, item in value.items()
            )
    return False


@schemathesis.hook
def filter_case(context, case):
    return not only_bytes_are_too_many(case.body)
