from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = (("shop", "0001_initial"),)
    operations = (
        migrations.RenameField("Customer", "mail", "email"),
        migrations.RemoveField("Customer", "fax"),
        migrations.AddField("Customer", "credit", models.PositiveIntegerField(default=10)),
        migrations.AlterField("Customer", "email", models.CharField(max_length=200, unique=True)),
        migrations.RunSQL("UPDATE shop_customer SET email = lower(email)"),
        migrations.CreateModel("Tag", [("id", models.BigAutoField(primary_key=True)), ("name", models.SlugField())]),
        migrations.CreateModel(
            "Order",
            [
                ("id", models.BigAutoField(primary_key=True)),
                ("customer", models.ForeignKey("Customer", on_delete=models.CASCADE)),
                ("total", models.DecimalField(max_digits=8, decimal_places=2)),
                ("details", models.JSONField(default=dict)),
                ("tags", models.ManyToManyField("Tag")),
            ],
        ),
    )
