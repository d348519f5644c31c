"""The migration that the agent writes by hand, after the one that adds the column."""

from django.db import migrations
from django.db.models import F, OuterRef, Subquery, Sum


def fill(apps, _):
    lines = apps.get_model("shop", "Item").objects.filter(order=OuterRef("pk")).values("order")
    total = Subquery(lines.annotate(total=Sum(F("quantity") * F("product__price"))).values("total"))
    apps.get_model("shop", "Order").objects.filter(status="open").update(total=total)


class Migration(migrations.Migration):
    dependencies = (("shop", "0002_total"),)
    operations = (migrations.RunPython(fill),)
