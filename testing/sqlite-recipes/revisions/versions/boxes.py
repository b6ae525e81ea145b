"""Adds a column by copying the table."""

from alembic import op
from sqlalchemy import Column, Integer

revision, down_revision = "boxes", None


def upgrade():
    with op.batch_alter_table("orders", recreate="always") as orders:
        orders.add_column(Column("boxes", Integer, nullable=False, server_default="2"))
