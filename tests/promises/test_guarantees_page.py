import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def test_every_cited_test_exists():
    paths = "docs/guarantees.md", "journal/reported-failures.md"
    page = "".join((REPOSITORY / path).read_text("utf-8") for path in paths)
    sources = "".join(path.read_text("utf-8") for path in REPOSITORY.glob("tests/**/test_*.py"))
    cited_names = set(re.findall(r"`(test_\w+)`", page))
    assert cited_names
    assert cited_names - set(re.findall(r"def (test_\w+)", sources)) == set()
