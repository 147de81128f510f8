#!/usr/bin/env bash
# Training speed on eight cores, at 2,000 features: with commits, without, and (if PYTHON has torch)
# against a plain PyTorch split network. The three take turns.
#
#   [PYTHON=python3] bench/training.sh [CORES=0-7] [ROUNDS=3] [TRIBUNAL=target/release/tribunal]
set -euo pipefail
cores=${1:-0-7} rounds=${2:-3} tribunal=${3:-target/release/tribunal}
customers=400000 epochs=5
work=$(mktemp -d)
trap '"$tribunal" down --dir "$work/cluster" 2>/dev/null || true; rm -rf "$work"' EXIT
"$tribunal" synth --out "$work/data" --customers $customers --features 2000 2>/dev/null

train() {
  taskset -c "$cores" "$tribunal" up --dir "$work/cluster" --data "$work/data" --replicas 1 --seed 1 --detach \
    --set learning.step_rows=4096 --set "learning.commit_steps=$1" 2>/dev/null
  "$tribunal" train --dir "$work/cluster" --epochs $epochs --json 2>/dev/null |
    sed -E 's/.*"steps":([0-9]+).*"training":([0-9.]+).*/\1 \2/' | awk '{ printf "%.0f rows/s\n", $1 * 4096 / $2 }'
  "$tribunal" down --dir "$work/cluster"
  rm -rf "$work/cluster"
}

for _ in $(seq "$rounds"); do
  if [ -n "${PYTHON:-}" ]; then
    for threads in 1 2; do
      echo "PyTorch, $threads thread(s) a process: $(taskset -c "$cores" "$PYTHON" "$(dirname "$0")/pytorch_split.py" $threads)"
    done
  fi
  echo "no commits: $(train 1000000)"
  echo "a commit every 32 steps: $(train 32)"
done
