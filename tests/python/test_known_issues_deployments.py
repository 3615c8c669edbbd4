"""Open bugs of clusters with several models or versions."""

from known_issues import expect_failure
from test_openai import pytestmark as deprecation_filter

pytestmark = [expect_failure, deprecation_filter]
