from django.db import models


class Customer(models.Model):
    email = models.CharField(max_length=200, unique=True)
    credit = models.PositiveIntegerField(default=10)


class Tag(models.Model):
    name = models.SlugField()


class Order(models.Model):
    customer = models.ForeignKey(Customer, on_delete=models.CASCADE)
    total = models.DecimalField(max_digits=8, decimal_places=2)
    details = models.JSONField(default=dict)
    tags = models.ManyToManyField(Tag)
