from django.contrib import admin
from django.urls import path

from shop.models import Customer, Order, Product, Tag

admin.site.register(Tag)
admin.site.register(Customer, search_fields=("name", "email"))
admin.site.register(Product, search_fields=("name",), list_filter=("tags",))
admin.site.register(Order, list_filter=("status",), date_hierarchy="placed", list_select_related=True)
urlpatterns = [path("admin/", admin.site.urls)]
