"""Adds a column to the imported table, for which Django copies the table, and then an index."""

from django.db import migrations, models

FIELDS = [("id", models.AutoField(primary_key=True)), ("item", models.TextField())]


class Migration(migrations.Migration):
    operations = [
        migrations.SeparateDatabaseAndState(
            state_operations=[migrations.CreateModel("Order", FIELDS, {"db_table": "orders"})]
        ),
        migrations.AddField("Order", "paid", models.IntegerField(default=1, db_default=1, db_index=True)),
    ]
