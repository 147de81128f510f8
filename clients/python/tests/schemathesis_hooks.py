"""JSON Schema limits a string's characters, but a customer's ID is limited in bytes.

So the document admits some IDs that its own description rules out, and schemathesis would expect them to be
accepted. It is kept from sending those, and `test_an_id_is_limited_in_bytes` sends them instead.

Nor can the document know which application fields a charter names. This cluster's names none, so numbers
under any name are rejected, as `test_a_field_that_the_charter_lacks_is_rejected` shows. It allows no `cutoff` either,
and has no products.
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


def gives_numbers_as_fields(body):
    match body:
        case {"cutoff": cutoff} if type(cutoff) in (int, float) and 0 <= cutoff <= 1:
            return True
        case {"product": str(product)} if 1 <= len(product) <= 40:
            return True
        case {"applications": list(bodies)}:
            return any(map(gives_numbers_as_fields, bodies))
        case {"application": dict(fields)}:
            return bool(fields) and all(type(value) in (int, float, type(None)) for value in fields.values())
    return False


@schemathesis.hook
def filter_case(context, case):
    return not only_bytes_are_too_many(case.body) and not gives_numbers_as_fields(case.body)
