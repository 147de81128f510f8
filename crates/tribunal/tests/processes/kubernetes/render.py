"""render.py CHART NAMESPACE VALUES PODS: prints, as JSON, what Helm would install, once Kubernetes' schemas accept it.

PODS has the pods that exist already, by name. There is no cluster to ask, so they take the place of the chart's `lookup`.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import helm_python as helm
import kubernetes_validate
import yaml

OLDEST, NEWEST = "1.30", "1.37"
LOOKUP = 'lookup "v1" "Pod" $root.Release.Namespace $pod.name'

folder, namespace, values = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
scratch = tempfile.TemporaryDirectory()
if json.loads(sys.argv[4]):
    folder = shutil.copytree(folder, f"{scratch.name}/chart")
    roles = Path(folder, "templates/_roles.tpl")
    assert LOOKUP in roles.read_text()
    roles.write_text(roles.read_text().replace(LOOKUP, f"dig $pod.name dict (fromJson `{sys.argv[4]}`)"))
with helm.Chart.load(folder) as chart:
    try:
        chart.validate_schema(values)
        files = chart.render(values, name="tribunal", namespace=namespace)
    except helm.HelmError as error:
        sys.exit(f"error: {error}")
lint = helm.lint(folder, values, strict=True, kube_version=f"v{OLDEST}.0")
assert not lint["errors"], lint

objects = [it for name, text in files.items() if name.endswith(".yaml") for it in yaml.safe_load_all(text) if it]
for it in objects:
    for kubernetes in OLDEST, NEWEST:
        kubernetes_validate.validate(it, kubernetes, strict=True)
json.dump(objects, sys.stdout)
