"""A project for Django and Alembic, which `scripts/check-sqlite-recipes` completes from the manual."""

import os

from django.core.management import execute_from_command_line

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
execute_from_command_line()
