from typing import Any

from django.db import migrations, models


def add_customer(apps: Any, _: Any) -> None:
    apps.get_model("shop", "Customer").objects.create(mail="ADA@example.com", fax="none")


class Migration(migrations.Migration):
    operations = (
        migrations.CreateModel(
            "Customer",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("mail", models.CharField(max_length=50, db_index=True)),
                ("fax", models.TextField()),
            ],
        ),
        migrations.RunPython(add_customer),
    )
