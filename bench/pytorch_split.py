"""The yardstick for training speed: a plain split network in PyTorch, one process a member.

Towers are 400-128-16, batches have 4,096 rows, and there are no commits and no TLS.
Usage: python pytorch_split.py [THREADS_A_PROCESS]    (needs `pip install torch`)
"""

import os
import sys
import time

import torch
import torch.distributed as dist
from torch import nn

MEMBERS, COLUMNS, WIDTH, BATCH, ROWS = 5, 400, 16, 4096, 204_800
WARM_STEPS, STEPS = 50, 400


def member(rank, threads):
    torch.set_num_threads(threads)
    dist.init_process_group("gloo", rank=rank, world_size=MEMBERS)
    features, labels = torch.randn(ROWS, COLUMNS), (torch.rand(ROWS, 1) < 0.08).float()
    tower = nn.Sequential(nn.Linear(COLUMNS, 128), nn.ReLU(), nn.Linear(128, WIDTH))
    head = nn.Sequential(nn.Linear(MEMBERS * WIDTH, 32), nn.ReLU(), nn.Linear(32, 1))
    is_bank = rank == 0
    optimiser = torch.optim.Adam([*tower.parameters(), *(head.parameters() if is_bank else [])])

    for step in range(WARM_STEPS + STEPS):
        if step == WARM_STEPS:
            began = time.perf_counter()
        first = step * BATCH % ROWS
        optimiser.zero_grad()
        embedding = tower(features[first : first + BATCH])
        received = [torch.empty(BATCH, WIDTH) for _ in range(MEMBERS)] if is_bank else None
        dist.gather(embedding.detach(), received)
        gradient, gradients = torch.empty(BATCH, WIDTH), None
        if is_bank:
            joined = torch.cat(received, 1).requires_grad_()
            nn.functional.binary_cross_entropy_with_logits(head(joined), labels[first : first + BATCH]).backward()
            gradients = [part.contiguous() for part in joined.grad.split(WIDTH, 1)]
        dist.scatter(gradient, gradients)
        embedding.backward(gradient)
        optimiser.step()

    if is_bank:
        print(f"{STEPS * BATCH / (time.perf_counter() - began):.0f} rows/s")


if __name__ == "__main__":
    os.environ.update(MASTER_ADDR="127.0.0.1", MASTER_PORT="29517", GLOO_SOCKET_IFNAME="lo")
    torch.multiprocessing.spawn(member, args=(int(sys.argv[1]) if sys.argv[1:] else 1,), nprocs=MEMBERS)
