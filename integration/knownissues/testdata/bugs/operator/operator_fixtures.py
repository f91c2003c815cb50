"""Imports the fixtures of shared/bugs, and adds a cluster of "vireo up"."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, next(str(path) for parent in pathlib.Path(__file__).resolve().parents if (path := parent / "shared/bugs/known").is_dir()))
from fixtures import *
from restored_up_stores_objects_outside import LocalCluster
