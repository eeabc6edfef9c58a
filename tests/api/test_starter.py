"""The file that `tasuki init` writes is read back as it was meant."""

import pytest
import yaml

from tasuki import api
from tasuki.client.starter import deployment_text
from tests.support.programs import samples


@pytest.mark.parametrize("name", ["null", "123", "true", "a #b", "a: b", "[a", 'a"\\b', "\N{ROCKET}"])
def test_names_that_mean_something_in_yaml_are_read_back_as_text(name):
    ports = [api.Port(port=1, endpoint="007", vni=1000)]
    read = yaml.safe_load(deployment_text(name, f"{name}.json", samples.program(()), ports))
    assert (read["name"], read["program"], read["ports"][0]["endpoint"]) == (name, f"{name}.json", "007")
