"""Lets MkDocs build the site from pages that lie all over the repository, and that link to its code."""

import logging
import re
from pathlib import Path

from mkdocs.structure.files import File

ROOT = Path(__file__).resolve().parents[2]
CONTENTS = ["*.md", "*/README.md", *(f"{folder}/*.{kind}" for folder in ("docs", "journal/**") for kind in ("md", "png", "svg"))]
LINK = re.compile(r"\[([^\]]*)\]\((?!https?:|#)([^)#\s]+)[^)\s]*\)")
log = logging.getLogger("mkdocs.hooks")


def on_files(files, config):
    """Gives each page the path that it has in the repository, so that one link works in both."""
    for file in [file for file in files if file.src_dir == config.docs_dir]:
        files.remove(file)
    for path in sorted({path for pattern in CONTENTS for path in ROOT.glob(pattern)}):
        files.append(File(path.relative_to(ROOT).as_posix(), str(ROOT), config.site_dir, config.use_directory_urls))
    return files


def on_page_markdown(markdown, page, config, files):
    """The site holds no code, so a link to some is checked here, and becomes its path. MkDocs checks the other links."""

    def rewrite(link):
        text, target = link[1], (Path(page.file.abs_src_path).parent / link[2]).resolve()
        if not target.exists():
            log.warning("%s links to %s, which is not there", page.file.src_uri, link[2])
            return text
        path = target.relative_to(ROOT).as_posix()
        if files.get_file_from_path(path):
            return link[0]
        return text if path in text else f"{text} (`{path}`)"

    return LINK.sub(rewrite, markdown)
