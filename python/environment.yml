# The package's dependencies and test tools, for conda, mamba or micromamba.
channels: [conda-forge]
dependencies: [python=3.11, aiohttp, msgspec, urllib3, yarl, hatchling, mypy, pytest, ruff]
