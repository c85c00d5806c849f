"""The values that a site publishes."""

import json
import os
import random

LIMIT = 65536


class Values:
    """Unique but for the empty one. Runs of like values let a node send differences."""

    def __init__(self, rng: random.Random, padding: int) -> None:
        self.rng, self.padding = rng, bytes(padding)
        self.fields = {f"cell_{i}": rng.randrange(10**6) / 100 for i in range(100)}
        self.blob = bytearray(rng.randbytes(3000))
        self.style = self.telemetry

    def next(self) -> bytes:
        if self.rng.random() < 0.1:
            self.style = self.rng.choice([self.telemetry, self.edited, self.noise])
        return b"" if self.rng.random() < 0.005 else (self.style() + self.padding)[:LIMIT]

    def telemetry(self) -> bytes:
        for name in self.rng.sample(list(self.fields), 10):
            self.fields[name] = self.rng.randrange(10**6) / 100
        return json.dumps({"id": os.urandom(8).hex(), **self.fields}).encode()

    def edited(self) -> bytes:
        at = self.rng.randrange(len(self.blob))
        self.blob[at : at + self.rng.randrange(24)] = os.urandom(12)
        del self.blob[6000:]
        return bytes(self.blob) + os.urandom(8)

    def noise(self) -> bytes:
        sizes = [
            self.rng.randrange(8, 100),
            2048,
            self.rng.randrange(100, 9000),
            LIMIT - self.rng.randrange(2),
        ]
        return os.urandom(self.rng.choices(sizes, [30, 45, 24, 1])[0])
